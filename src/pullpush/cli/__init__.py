"""The `pullpush` command."""
