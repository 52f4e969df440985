find_library(UTF8PROC_ARCHIVE libutf8proc.a REQUIRED)
find_library(MINIUPNPC_ARCHIVE libminiupnpc.a REQUIRED)
find_library(NATPMP_ARCHIVE libnatpmp.a REQUIRED)
set(OPENSSL_USE_STATIC_LIBS TRUE)
find_package(OpenSSL 3 REQUIRED)
target_link_libraries(mosaic_search PUBLIC ${UTF8PROC_ARCHIVE})
target_link_libraries(mosaic_app PUBLIC ${MINIUPNPC_ARCHIVE} ${NATPMP_ARCHIVE} OpenSSL::SSL)
target_precompile_headers(mosaic_app PRIVATE <nlohmann/json.hpp>)
# Only its headers: see libcurl.h.
find_package(CURL 7.88 REQUIRED)
target_include_directories(mosaic_app SYSTEM PRIVATE ${CURL_INCLUDE_DIRS})

# Needs only the C library and libgcrypt at run time, so it can be copied to a bare Debian 12.
add_executable(mosaic src/main.cpp)
target_link_libraries(mosaic PRIVATE mosaic_tools)
if(NOT MOSAIC_SANITIZE)
  target_sources(mosaic PRIVATE src/runtime/real/block_cache.cpp)
endif()
target_link_options(mosaic PRIVATE -static-libstdc++ -static-libgcc -Wl,--gc-sections)

# What users run, without the tests.
add_custom_target(programs DEPENDS mosaic)
