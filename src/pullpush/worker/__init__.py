"""The worker: a round loop on flat arrays, and its PyTorch adapter."""
