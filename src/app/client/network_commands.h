// The commands about a peer and its network.
#pragma once

#include <filesystem>
#include <string>

#include "app/client/peer_client.h"

namespace mosaic::app::client {

struct WordsOptions {
  std::string limit;
  std::filesystem::path export_to;
  std::filesystem::path import_from;
};

void show_status(const PeerOptions& peer, bool with_ranges);
void show_words(const PeerOptions& peer, const WordsOptions& options);
void show_upgrade(const PeerOptions& peer, bool open_now);
void request_leave(const PeerOptions& peer);
void request_recovery(const PeerOptions& peer);

}  // namespace mosaic::app::client
