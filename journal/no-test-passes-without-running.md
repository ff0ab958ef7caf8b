# No test passes without running

K140, found by a model that read the tests. The tests of clocks returned early, and so passed, where libfaketime was missing. So did the test of the nginx example without nginx.

Both now fail, and name the package, as the tests with Pebble already did. The README lists the three packages, and `.ci/run` installs them.

Still open: two tests of the simulator are ignored for their length.
