add_executable(describe_pixels bench/density/describe_pixels.cpp)
target_link_libraries(describe_pixels PRIVATE mosaic_extractor)

add_executable(density_bench bench/density/collection.cpp bench/density/dense_search.cpp bench/density/full_lists.cpp
  bench/density/lookalikes.cpp bench/density/main.cpp bench/density/questions.cpp bench/density/slice.cpp
  bench/density/strangers.cpp)
target_include_directories(density_bench PRIVATE ${CMAKE_SOURCE_DIR})
target_link_libraries(density_bench PRIVATE mosaic_tools)
# It makes hundreds of millions of codes, and runs only where it is built.
set_source_files_properties(bench/density/lookalikes.cpp PROPERTIES COMPILE_OPTIONS -march=native)
