# Fifty runs at once

**Problem.** After an outage of 12 s, fifty runs' 16,400 reports never drained: each agent backed off by its own job's size.

**Chosen.** A crowded node gives routine calls a place in a line. Agents back off further while it is silent or slow, and send digests for lists.
