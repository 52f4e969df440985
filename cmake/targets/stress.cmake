# Simulated networks under slow peers, overload and partitions: a program for any size, and tests of some.
add_library(mosaic_stress STATIC tests/simulator/stress/hosts.cpp tests/simulator/stress/rows.cpp
                                 tests/simulator/stress/traffic.cpp tests/simulator/stress/trial.cpp)
target_link_libraries(mosaic_stress PUBLIC mosaic_simulator)

add_executable(mosaic-stress tests/simulator/stress/main.cpp)
target_link_libraries(mosaic-stress PRIVATE mosaic_stress)

find_package(GTest REQUIRED)
add_executable(stress_tests tests/simulator/stress/rows_test.cpp)
target_link_libraries(stress_tests PRIVATE mosaic_stress GTest::gtest_main)

enable_testing()
# Each row takes up to minutes on one core, so they start first.
gtest_discover_tests(stress_tests TEST_PREFIX stress_ DISCOVERY_MODE PRE_TEST PROPERTIES COST 100)

add_executable(slow_holders bench/slow_holders.cpp)
target_link_libraries(slow_holders PRIVATE mosaic_stress)

add_executable(starved_hosts bench/starved_hosts.cpp)
target_link_libraries(starved_hosts PRIVATE mosaic_stress)
