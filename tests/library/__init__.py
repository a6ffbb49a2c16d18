"""The parts of the library that every kind of job uses."""
