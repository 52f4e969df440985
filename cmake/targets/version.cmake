# The release and the digest of the sources, for the files that print them.
file(GLOB_RECURSE digested_files CONFIGURE_DEPENDS src/* cmake/*)
add_custom_command(
  OUTPUT ${generated_dir}/source_digest.inc
  COMMAND ${CMAKE_COMMAND} -DOUTPUT=${generated_dir}/source_digest.inc -P ${CMAKE_SOURCE_DIR}/cmake/source_digest.cmake
  DEPENDS ${digested_files} CMakeLists.txt)
target_sources(mosaic_app PRIVATE ${generated_dir}/source_digest.inc)
set_source_files_properties(src/app/version.cpp src/extractor/main.cpp src/extractor/jpeg_only/main.cpp
  PROPERTIES COMPILE_DEFINITIONS MOSAIC_VERSION="${PROJECT_VERSION}")
