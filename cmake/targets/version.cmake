# The digest of the sources, for src/app/version.cpp.
file(GLOB_RECURSE digested_files CONFIGURE_DEPENDS src/* cmake/*)
add_custom_command(
  OUTPUT ${generated_dir}/source_digest.inc
  COMMAND ${CMAKE_COMMAND} -DOUTPUT=${generated_dir}/source_digest.inc -P ${CMAKE_SOURCE_DIR}/cmake/source_digest.cmake
  DEPENDS ${digested_files} CMakeLists.txt)
target_sources(mosaic_app PRIVATE ${generated_dir}/source_digest.inc)
