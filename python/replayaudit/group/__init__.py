"""How the ranks of a job find each other and talk, apart from its own collectives."""
