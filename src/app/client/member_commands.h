#pragma once

#include <CLI/CLI.hpp>

#include "app/client/peer_client.h"

namespace mosaic::app::client {

// Adds to `parent` a command with the options that choose a peer.
using AddCommand = std::function<CLI::App&(CLI::App& parent, const char* name, const char* description,
                                           std::function<void(const PeerOptions&)> run)>;

// `invite`, `members`, `expel`, `block`, `unblock`, `blocks` and `steward`.
void add_member_commands(CLI::App& program, const AddCommand& add);

}  // namespace mosaic::app::client
