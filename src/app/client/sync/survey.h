// Reads a publisher's holdings from the network. The catalogue and the notes say where to look, and the records what
// is so.
#pragma once

#include <mutex>

#include "app/client/peer_client.h"
#include "app/client/sync/plan.h"

namespace mosaic::app::client::sync {

// Thread-safe.
class Survey {
 public:
  // The whole catalogue, and then all notes, which alone need the token. It comes first.
  void read_catalogue(PeerClient& peer);
  // Unless it has been read.
  void read_record(PeerClient& peer, ImageId image);
  void read_record_again(PeerClient& peer, ImageId image);
  // The listings of the file's name that have ended, but for namesakes from elsewhere.
  void read_endings(PeerClient& peer, const File& file);
  // Whether an image was removed or lost its thumbnail, and no sync has noted its look.
  bool has_unnoted_wishes(PeerClient& peer);

  void note_saved(const Write& write);
  // Version 0.4.0 kept no note of a withdrawal, so a picture's listing without a thumbnail counts as withdrawn.
  void note_picture(ImageId image);

  // Copies, which stay as they are.
  std::vector<Entry> named(NameTag name) const;
  std::vector<Entry> of(ImageId image) const;
  Entry at(Key key) const;
  Holdings holdings() const;
  // Whether its name or its image was listed before this sync.
  bool was_in_catalogue(Key key) const { return first_names_.contains(key.name) || first_images_.contains(key.image); }
  // Whether the image's look is known to be in the network.
  bool has_look_of(ImageId image) const;
  // Of the listing as it was read, or else of the tombstone that covers it. Empty if the record had neither.
  std::string version_of(Key key) const;

 private:
  void merge(ImageId image, const Json& record);

  mutable std::mutex mutex_;
  Holdings holdings_;
  std::map<Key, std::string> versions_;
  // For each record that has been read, the version of its removal under all names.
  std::map<ImageId, std::string> records_;
  std::set<NameTag> first_names_;
  std::set<ImageId> first_images_;
  std::set<Key> without_thumbnail_;
};

}  // namespace mosaic::app::client::sync
