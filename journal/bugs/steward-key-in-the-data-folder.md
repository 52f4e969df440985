# A service's only steward key lay in its data folder

**Found by** reading the manual. The manual says that losing a data folder loses nothing.

**Cause.** `mosaic init` put the key there for a user without a home.

**Fix.** It goes beside the folder. If it cannot, `init` asks for `--steward-key`.

**Cost.** A key that version 0.5.0 made must be moved by hand.

**Tests.** `test_a_founder_without_a_home_gets_the_steward_key_beside_its_data_folder`.
