# Simulated networks in which one holder says what is not so.
find_package(GTest REQUIRED)
file(GLOB lie_sources CONFIGURE_DEPENDS tests/simulator/lies/*.cpp)
add_executable(lie_tests ${lie_sources})
target_link_libraries(lie_tests PRIVATE mosaic_simulator GTest::gtest_main)
mosaic_precompile(lie_tests <gtest/gtest.h>)

enable_testing()
gtest_discover_tests(lie_tests TEST_PREFIX lies_ DISCOVERY_MODE PRE_TEST NO_PRETTY_VALUES)
