"""The console on which long commands show their progress."""

from rich.console import Console

console = Console(stderr=True, markup=False, highlight=False, emoji=False)


def print_message(message: str) -> None:
    """Prints a line on standard error, above the progress bar if a bar is shown."""
    console.print(message, soft_wrap=True)
