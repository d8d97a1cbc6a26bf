"""Local SGD with pull-push consensus, robust sharded aggregation and replicated, ordered commits."""
