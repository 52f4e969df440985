# For tests/end_to_end/test_upgrades.py.
add_executable(mosaic-later src/main.cpp tests/end_to_end/later_release.cpp)
target_link_libraries(mosaic-later PRIVATE mosaic_tools)
