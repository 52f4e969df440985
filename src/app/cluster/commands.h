#pragma once

#include <CLI/CLI.hpp>

namespace mosaic::app {

// `cluster up`, `add`, `down` and `churn`.
void add_cluster_commands(CLI::App& program);

}  // namespace mosaic::app
