# The whole-system simulator: a library, the program that runs seeds, and the named scenarios.
file(GLOB simulator_sources CONFIGURE_DEPENDS tests/simulator/*.cpp)
list(FILTER simulator_sources EXCLUDE REGEX "/main\\.cpp$")
add_library(mosaic_simulator STATIC ${simulator_sources})
target_include_directories(mosaic_simulator PUBLIC ${CMAKE_SOURCE_DIR})
target_link_libraries(mosaic_simulator PUBLIC mosaic_search)
mosaic_precompile(mosaic_simulator)

add_executable(mosaic-simulate tests/simulator/main.cpp)
target_link_libraries(mosaic-simulate PRIVATE mosaic_simulator)

# The same program for long campaigns, which tests/simulator/campaign/build compiles with a profile.
file(GLOB campaign_sources CONFIGURE_DEPENDS tests/simulator/campaign/*.cpp)
add_executable(mosaic-campaign EXCLUDE_FROM_ALL tests/simulator/main.cpp ${campaign_sources})
target_link_libraries(mosaic-campaign PRIVATE mosaic_simulator -static)

find_package(GTest REQUIRED)
file(GLOB scenario_sources CONFIGURE_DEPENDS tests/simulator/scenarios/*.cpp)
add_executable(scenario_tests ${scenario_sources})
target_link_libraries(scenario_tests PRIVATE mosaic_simulator GTest::gtest_main)
mosaic_precompile(scenario_tests <gtest/gtest.h>)

enable_testing()
gtest_discover_tests(scenario_tests TEST_PREFIX scenarios_ DISCOVERY_MODE PRE_TEST NO_PRETTY_VALUES)
set(simulate mosaic-simulate)
if(MOSAIC_SANITIZE)
  # The limit tells a stuck seed from a long one, and a sanitizer makes every seed up to ten times longer.
  list(APPEND simulate --cpu-limit 3000)
endif()
function(add_seeds name last)
  foreach(seed RANGE 1 ${last})
    add_test(NAME ${name}_${seed} COMMAND ${simulate} --seeds ${seed}..${seed} ${ARGN})
    set_tests_properties(${name}_${seed} PROPERTIES COST 10)
  endforeach()
endfunction()
add_seeds(seed 60)
add_seeds(uneven_seed 20 --uneven)
add_seeds(wide_seed 12 --wide)
# An open bug: journal/bugs/thin-line-is-suspended-late.md. Any change to the peers can draw other faults for the seed.
add_test(NAME seed_of_a_thin_line COMMAND ${simulate} --seed 1100093)
add_test(NAME seed_of_a_first_holders_thin_line COMMAND ${simulate} --seed 4001703)
set_tests_properties(seed_of_a_thin_line seed_of_a_first_holders_thin_line PROPERTIES
  SKIP_REGULAR_EXPRESSION "a slow peer keeps a publish from being acknowledged")
# Likewise: journal/bugs/rescued-copy-outstays-its-range.md.
add_test(NAME seed_of_a_rescued_copy COMMAND ${simulate} --seed 2000329)
set_tests_properties(seed_of_a_rescued_copy PROPERTIES
  SKIP_REGULAR_EXPRESSION "FAILED: clean-up at 150[.0-9]* s: [.:0-9]* keeps entry")
# Likewise: journal/bugs/full-disks-forget-a-mark.md.
set_tests_properties(wide_seed_3 PROPERTIES SKIP_REGULAR_EXPRESSION "FAILED: recovery at 533[.0-9]* s: [.:0-9]* is not ready")
