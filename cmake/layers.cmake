find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_program(PROTOC protoc REQUIRED)
# Archives, so that the program runs when copied to a machine without these packages.
find_library(SODIUM_ARCHIVE libsodium.a REQUIRED)
find_library(PROTOBUF_ARCHIVE libprotobuf-lite.a REQUIRED)

set(generated_dir ${CMAKE_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_dir})

# mosaic_layer(NAME LOWER...) builds src/NAME, without the files that belong to one program, as mosaic_NAME.
function(mosaic_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${name}/*.cpp)
  list(FILTER sources EXCLUDE REGEX "/(main|block_cache)\\.cpp$")
  file(GLOB_RECURSE schemas CONFIGURE_DEPENDS RELATIVE ${CMAKE_SOURCE_DIR}/src src/${name}/*.proto)
  foreach(schema IN LISTS schemas)
    string(REGEX REPLACE "\\.proto$" "" stem ${generated_dir}/${schema})
    add_custom_command(
      OUTPUT ${stem}.pb.cc ${stem}.pb.h
      COMMAND ${PROTOC} -I ${CMAKE_SOURCE_DIR}/src --cpp_out=${generated_dir} ${schema}
      DEPENDS src/${schema})
    list(APPEND sources ${stem}.pb.cc)
  endforeach()
  add_library(mosaic_${name} STATIC ${sources})
  target_include_directories(mosaic_${name} PUBLIC src)
  target_include_directories(mosaic_${name} SYSTEM PUBLIC ${generated_dir})
  mosaic_precompile(mosaic_${name})
  list(TRANSFORM ARGN PREPEND mosaic_)
  target_link_libraries(mosaic_${name} PUBLIC ${ARGN} ${SODIUM_ARCHIVE} ${PROTOBUF_ARCHIVE} Threads::Threads)
endfunction()
