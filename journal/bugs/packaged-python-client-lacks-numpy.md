# The packaged Python client could not be imported

**Found by** a tester of the operator's tools, a model, who installed the package on a clean Debian. `import mosaic_client` failed for want of NumPy.

**Cause.** The package only suggested NumPy, which apt does not install. Every test machine has it.

**Fix.** The package recommends it, so apt installs it unless told not to. It is no dependency, since a peer needs no Python.

**Cost.** A default installation brings Python and NumPy.

**Test.** `test_the_unpacked_package_publishes_and_finds_a_picture` reads the field, and failed before the fix. The installation on a clean system was not repeated.
