cmake_minimum_required(VERSION 3.25)
project(mosaic VERSION 0.4.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Werror -Wno-missing-designated-field-initializers -gline-tables-only)
add_compile_definitions(FMT_HEADER_ONLY XXH_INLINE_ALL MOSAIC_VERSION="${PROJECT_VERSION}")
add_link_options(-fuse-ld=lld)

set(MOSAIC_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")
if(MOSAIC_SANITIZE)
  add_compile_options(-fsanitize=${MOSAIC_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${MOSAIC_SANITIZE})
endif()

include(cmake/layers.cmake)

mosaic_layer(runtime)
mosaic_layer(transport runtime)
target_link_libraries(mosaic_transport PUBLIC ${GCRYPT_ARCHIVE} ${GPG_ERROR_ARCHIVE})
mosaic_layer(dht transport)
mosaic_layer(vision runtime)
mosaic_layer(index dht vision)
mosaic_layer(search index)
mosaic_layer(app search)

# Programs, tests and packaging: one file each.
file(GLOB target_files CONFIGURE_DEPENDS cmake/targets/*.cmake)
foreach(target_file IN LISTS target_files)
  include(${target_file})
endforeach()
