"""What operators do to a service of several nodes, on purpose and by mistake."""
