# The alert for disk damage missed what a peer found as it started

**Found by** the tester of upkeep, a model, with a real Prometheus.

**Cause.** The rule was `increase(mosaic_disk_damage_total[1h]) > 0`. An increase cannot see a counter's first value, and the store counts
damage at its start, before HTTP answers.

**Fix.** The rule is `mosaic_disk_damage_total > 0`.

**Cost.** The alert lasts until the peer is restarted or the alert is silenced, and not for an hour.

**Test.** `tests/system/test_health.py` applies the rule to a real peer's first scrape. It does without Prometheus, and so accepts only a rule that compares the metric itself.
It failed with the former rule put back.
