# For tests/end_to_end/test_upgrades.py.
add_executable(mosaic-later src/main.cpp tests/levels/later_release.cpp)
target_link_libraries(mosaic-later PRIVATE mosaic_tools)

add_executable(level-samples tests/levels/samples.cpp)
target_link_libraries(level-samples PRIVATE mosaic_members)
