add_executable(compare_pairs bench/pictures/compare_pairs.cpp)
target_link_libraries(compare_pairs PRIVATE mosaic_app)
add_dependencies(compare_pairs mosaic-extract)
