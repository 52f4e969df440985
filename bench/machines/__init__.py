"""An unattended trial of the full load on a list of machines. journal/unattended-trial.md describes it."""
