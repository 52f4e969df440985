# The failures that volunteers have, on simulated networks of hundreds of peers.
find_package(GTest REQUIRED)
file(GLOB outage_sources CONFIGURE_DEPENDS tests/simulator/outages/*.cpp)
add_executable(outage_tests ${outage_sources})
target_link_libraries(outage_tests PRIVATE mosaic_stress GTest::gtest_main)

enable_testing()
# Each takes up to minutes on one core, so they start first.
gtest_discover_tests(outage_tests TEST_PREFIX outages_ DISCOVERY_MODE PRE_TEST NO_PRETTY_VALUES PROPERTIES COST 100)
