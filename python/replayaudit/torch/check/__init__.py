"""The self-check: what each chip does, on its own, to notice that it computed a wrong number."""
