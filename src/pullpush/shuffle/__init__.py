"""`pullpush index` and `pullpush shuffle`: give every worker a random, equal share of the samples of all hosts."""
