#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace mosaic::app {

void add_init_command(CLI::App& program);
void add_peer_command(CLI::App& program);
// `mosaic key show`, `export` and `import`.
void add_key_commands(CLI::App& program);

}  // namespace mosaic::app
