# Most of a build's time would go on the same library headers, again and again. See journal/quick-build.md.

# Paths below the checkout count as relative, so that two checkouts share their results.
set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${CMAKE_SOURCE_DIR} CCACHE_SLOPPINESS=pch_defines,time_macros
    CCACHE_PCH_EXTSUM=1 ccache)
# CMake would also name the header itself, by a path that ccache leaves absolute.
set(CMAKE_CXX_COMPILE_OPTIONS_USE_PCH -Xclang -include-pch -Xclang <PCH_FILE>)
add_compile_options(-fdebug-prefix-map=${CMAKE_BINARY_DIR}=. "SHELL:-Xclang -fno-pch-timestamp")

# mosaic_precompile(TARGET HEADER...) precompiles these headers for it, beside those that nearly every file needs.
function(mosaic_precompile target)
  target_precompile_headers(${target} PRIVATE
    <algorithm> <chrono> <coroutine> <deque> <filesystem> <functional> <map> <memory> <optional> <random> <ranges> <set>
    <span> <string> <unordered_map> <variant> <vector> <fmt/format.h> <boost/container/flat_map.hpp>
    <boost/unordered/unordered_flat_map.hpp> <google/protobuf/generated_message_util.h> <google/protobuf/extension_set.h>
    ${ARGN})
  # A precompiled header names its checkout, so it cannot be shared, and an empty checksum stands for it in the cache.
  # The headers that a file includes are still compared.
  file(CONFIGURE OUTPUT ${CMAKE_BINARY_DIR}/CMakeFiles/${target}.dir/cmake_pch.hxx.pch.sum CONTENT "")
endfunction()
