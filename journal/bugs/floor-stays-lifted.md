# After `--allow-one-machine`, the floor stays off when the machines return

**Found by** the tester of replication, a model, on real peers.

**How it showed.** Two of three machines died, and one peer was restarted with the option. Both returned, and all was healthy for 70 s. When they were cut off, the large machine saved a publish alone.

**Cause.** The option held for the whole run.

**Fix.** A peer with the option calls the machines that stay up once its directory lists three. If three answer together, it drops the option and logs that. First holders then set the floor as they would for any third machine.

**Cost.** The option can no longer be given in advance, while three such machines run. Three tests did that to get a network without a floor, and now mark machines as part-time instead:
`Spread.OneMachineThatMayGoOnAloneSharesItsWritesOnceTheOthersReturn`, `Spread.MachinesThatWereCutOffGetTheirCopiesBackAfterTheirTrials` and `test_a_healthy_network_survives_its_largest_machine_after_the_others_were_off`. Their faults, times and checks are the same.

**Test.** `Floor.ReturnsWithTheMachinesThoughTheRunThatLiftedItGoesOn`, which failed without the fix.
