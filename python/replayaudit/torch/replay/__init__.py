"""What ranks do together: replay each other's calls, vote, settle alarms, and prove old steps."""
