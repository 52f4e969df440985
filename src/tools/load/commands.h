#pragma once

#include <CLI/CLI.hpp>

namespace mosaic::tools::load {

// `load`, and `load preload`, `verify`, `recall`, `merge` and `export`.
void add_load_commands(CLI::App& program);

}  // namespace mosaic::tools::load
