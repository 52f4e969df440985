find_package(GTest REQUIRED)
enable_testing()

# tests/LAYER becomes the program LAYER_tests. A layer's tests may use the helpers in the folders of lower layers
# only through their headers.
foreach(layer runtime transport dht vision storage index search members app tools)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS tests/${layer}/*.cpp)
  if(sources)
    add_executable(${layer}_tests ${sources})
    target_include_directories(${layer}_tests PRIVATE ${CMAKE_SOURCE_DIR})
    target_link_libraries(${layer}_tests PRIVATE mosaic_${layer} GTest::gtest_main)
    mosaic_precompile(${layer}_tests <gtest/gtest.h>)
    gtest_discover_tests(${layer}_tests TEST_PREFIX ${layer}_ DISCOVERY_MODE PRE_TEST NO_PRETTY_VALUES)
  endif()
endforeach()
