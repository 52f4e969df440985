# A range pauses for a second among lossy peers (open)

**Found by** the simulator's row `loss_50 --peers 120 --share 0.05`, which passed at ad6085a2.

**How it shows.** Six of 120 peers lose half of their datagrams. On one seed of six, a range cannot be read for about a second, some 8 s into the fault, and 99.2% of the searches are complete, with ten times the calm p99. The other five keep 100%.
That seed also has 347 epochs, where four of the others have 94 to 135.

**Cause.** Not traced. The pause falls among the epochs that suspend the lossy peers. It first showed with dfd228eb, which changed when holders are suspended.

**Wrong guess.** We blamed the door's weight for lost datagrams. The pressure is zero throughout.

**Test.** `Teams.ATwentiethLoseHalfTheirDatagrams` is an expected failure. It fails for real below 99%.
