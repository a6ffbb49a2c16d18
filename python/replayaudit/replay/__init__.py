"""How disputed work is replayed on other hosts, and what the results add up to."""
