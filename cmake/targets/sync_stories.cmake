# The test reads its stories when it runs.
set_source_files_properties(tests/app/sync/stories_test.cpp PROPERTIES
  COMPILE_DEFINITIONS MOSAIC_STORIES="${CMAKE_SOURCE_DIR}/tests/app/sync/stories")
