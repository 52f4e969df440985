#pragma once

#include <CLI/CLI.hpp>

namespace mosaic::app::client {

// Every command that talks to one running peer.
void add_client_commands(CLI::App& program);

}  // namespace mosaic::app::client
