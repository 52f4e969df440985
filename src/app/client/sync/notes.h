// A sync's notes and looks, as the network keeps them. docs/formats/sync-notes.md describes the format.
#pragma once

#include "app/client/peer_client.h"
#include "app/client/sync/holdings.h"
#include "app/client/sync/look.h"

namespace mosaic::app::client::sync {

void read_notes(PeerClient& peer, Holdings& into);
std::optional<Note> read_note(PeerClient& peer, Key key);
void save_note(PeerClient& peer, Key key, const Note& note);
std::optional<Look> read_look(PeerClient& peer, ImageId image);

class NoteBatch {
 public:
  void add(Key key, const Note& note);
  void add(ImageId image, const Look& look);
  // Leaves the batch empty. If it throws, any of them may have been saved.
  void save(PeerClient& peer);

 private:
  std::vector<Json> notes_;
};

}  // namespace mosaic::app::client::sync
