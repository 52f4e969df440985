add_executable(store_bench bench/store/store_bench.cpp)
target_link_libraries(store_bench PRIVATE mosaic_tools)

add_executable(restart_cost bench/store/restart_cost.cpp)
target_link_libraries(restart_cost PRIVATE mosaic_tools)

add_executable(full_size_peer bench/store/full_size_peer.cpp)
target_include_directories(full_size_peer PRIVATE ${CMAKE_SOURCE_DIR})
target_link_libraries(full_size_peer PRIVATE mosaic_tools)
# It must allocate as `mosaic` does.
if(NOT MOSAIC_SANITIZE)
  target_sources(full_size_peer PRIVATE src/runtime/real/block_cache.cpp)
endif()

add_executable(packing_cost bench/store/packing_cost.cpp)
target_link_libraries(packing_cost PRIVATE mosaic_vision)
