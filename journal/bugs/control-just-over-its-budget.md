# Behind queues of a second, the control plane is just over its budget (open)

**How it shows.** In `DeepQueues.ThatLeaveLeasesJustAliveCostLittleAndNoEpoch`, 128 peers behind queues of 0.6 to 1.5 s send 8.03 control datagrams in a peer's second, for a budget of 8. They decide no epoch.
The test passed on builds shortly before, which already had [quick suspensions](../fences.md). Which change added the datagrams was not traced.
