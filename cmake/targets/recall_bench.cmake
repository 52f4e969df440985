add_executable(recall_bench bench/vocabulary/recall.cpp)
target_include_directories(recall_bench PRIVATE ${CMAKE_SOURCE_DIR})
target_link_libraries(recall_bench PRIVATE mosaic_tools)
