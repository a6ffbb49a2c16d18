"""Third-party training frameworks. `make test-frameworks` installs them and runs these."""
