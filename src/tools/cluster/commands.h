#pragma once

#include <CLI/CLI.hpp>

namespace mosaic::tools::cluster {

// `cluster up`, `add`, `down` and `churn`.
void add_cluster_commands(CLI::App& program);

}  // namespace mosaic::tools::cluster
