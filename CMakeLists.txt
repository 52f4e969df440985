cmake_minimum_required(VERSION 3.25)
project(mosaic VERSION 0.7.0 LANGUAGES CXX)

if(NOT CMAKE_SIZEOF_VOID_P EQUAL 8)
  message(FATAL_ERROR "Mosaic needs a 64-bit system: a peer maps its store, of 20 GiB by default, into memory. "
                      "On a Raspberry Pi, install the 64-bit edition of its system.")
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Werror -Wno-missing-designated-field-initializers -gline-tables-only)
add_compile_definitions(XXH_INLINE_ALL)
add_link_options(-fuse-ld=lld)

set(MOSAIC_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")
if(MOSAIC_SANITIZE)
  add_compile_options(-fsanitize=${MOSAIC_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${MOSAIC_SANITIZE})
endif()

include(cmake/quick_build.cmake)
include(cmake/layers.cmake)
include(cmake/profile.cmake)

mosaic_layer(runtime)
mosaic_layer(transport runtime)
# Shared, since its licence is the LGPL. Every Debian 12 has it, because apt needs it.
target_link_libraries(mosaic_transport PUBLIC gcrypt)
mosaic_layer(dht transport)
mosaic_layer(relay dht)
mosaic_layer(vision runtime)
mosaic_layer(storage dht vision)
mosaic_layer(index storage)
mosaic_layer(search index)
mosaic_layer(members search relay)
mosaic_layer(app members)
mosaic_layer(tools app)
mosaic_profile(runtime transport dht vision storage index search members app)

# Programs, tests and packaging: one file each.
file(GLOB target_files CONFIGURE_DEPENDS cmake/targets/*.cmake)
foreach(target_file IN LISTS target_files)
  include(${target_file})
endforeach()
