// `mosaic backup` and `mosaic restore`. They throw if they cannot go on.
#pragma once

#include <filesystem>
#include <vector>

#include "app/client/peer_client.h"

namespace mosaic::app::client {

struct BackupOptions {
  std::filesystem::path file;
  bool mine = false;
};

struct RestoreOptions {
  // Backups, and copies of data folders.
  std::vector<std::filesystem::path> paths;
  bool bring_back = false;
  unsigned jobs = 64;
};

// The file appears, or is replaced, only once the backup is complete and durable.
void back_up(const PeerOptions& peer, const BackupOptions& options);
// It restores all that is whole. False if anything was not.
bool restore_backups(const PeerOptions& peer, const RestoreOptions& options);

}  // namespace mosaic::app::client
