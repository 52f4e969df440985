# Relays and their clients, among whole simulated peers.
find_package(GTest REQUIRED)
file(GLOB relay_test_sources CONFIGURE_DEPENDS tests/relay/*.cpp)
add_executable(relay_tests ${relay_test_sources})
target_link_libraries(relay_tests PRIVATE mosaic_stress mosaic_relay GTest::gtest_main)

enable_testing()
gtest_discover_tests(relay_tests TEST_PREFIX relay_ DISCOVERY_MODE PRE_TEST NO_PRETTY_VALUES)
