"""`python -m pullpush.cli` is the `pullpush` command."""

from pullpush.cli.main import main

main()
