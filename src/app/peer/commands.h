#pragma once

#include <string>
#include <vector>

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace mosaic::app {

void add_init_command(CLI::App& program);
void add_peer_command(CLI::App& program);
// Throws std::runtime_error unless `mosaic peer` would take these.
void require_peer_options(const std::vector<std::string>& options);
// Hidden, since only a peer runs it.
inline constexpr const char* kMapPortCommand = "map-port";
void add_map_port_command(CLI::App& program);
// `mosaic key show`, `export` and `import`.
void add_key_commands(CLI::App& program);

}  // namespace mosaic::app
