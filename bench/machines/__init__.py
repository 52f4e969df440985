"""An unattended trial of the full load on a list of machines. docs/load.md describes it."""
