add_executable(gossip_scale bench/gossip_scale.cpp)
target_include_directories(gossip_scale PRIVATE ${CMAKE_SOURCE_DIR})
target_link_libraries(gossip_scale PRIVATE mosaic_dht)
