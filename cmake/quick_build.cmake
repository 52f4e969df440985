# Most of a build's time would go on the same library headers, again and again. See journal/quick-build.md.

# Paths below the checkout count as relative, so that two checkouts share their results.
set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${CMAKE_SOURCE_DIR} CCACHE_SLOPPINESS=pch_defines,time_macros ccache)
add_compile_options(-fdebug-prefix-map=${CMAKE_BINARY_DIR}=. "SHELL:-Xclang -fno-pch-timestamp")

# mosaic_precompile(TARGET HEADER...) precompiles these headers for it, beside those that nearly every file needs.
function(mosaic_precompile target)
  target_precompile_headers(${target} PRIVATE
    <algorithm> <chrono> <coroutine> <deque> <filesystem> <functional> <map> <memory> <optional> <random> <ranges> <set>
    <span> <string> <unordered_map> <variant> <vector> <fmt/format.h> <boost/container/flat_map.hpp>
    <boost/unordered/unordered_flat_map.hpp> <google/protobuf/generated_message_util.h> <google/protobuf/extension_set.h>
    ${ARGN})
endfunction()
