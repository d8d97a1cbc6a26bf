"""Common training recipes, each run as plain PyTorch and under pullpush. `__main__.py` has the usage."""
