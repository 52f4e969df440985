// Reads a publisher's holdings from the network. The catalogue and the notes say where to look, and the records what
// is so.
#pragma once

#include <mutex>

#include "app/client/sync/notes.h"
#include "app/client/sync/plan.h"
#include "app/client/workers.h"

namespace mosaic::app::client::sync {

// Thread-safe.
class Survey {
 public:
  // Every note that is read passes through `interpret`.
  explicit Survey(std::function<Note(Note)> interpret = std::identity()) : interpret_(std::move(interpret)) {}

  // The whole catalogue, and then all notes, which alone need the token. It comes first.
  void read_catalogue(PeerClient& peer) { read_whole(peer, SIZE_MAX); }
  // Without the notes. False, and it takes none, if there are more than `most`.
  bool read_listings(PeerClient& peer, size_t most);
  // In place of those, at a cost that follows the input: the listings of these collections, and all that have ended or
  // lost their thumbnail. The calls below then read what else they lead to.
  void read_near(Workers& workers, const std::set<Collection>& collections, size_t files);
  // These three do nothing the second time.
  void read_name(PeerClient& peer, NameTag name);
  void read_note(PeerClient& peer, Key key);
  void read_record(PeerClient& peer, ImageId image);
  void read_record_again(PeerClient& peer, ImageId image);
  void read_note_again(PeerClient& peer, Key key);
  // Another sync may have ended the listing or brought it back between the reads of its note and its record. If those
  // allow that, they are read again.
  void confirm_note(PeerClient& peer, Key key);
  // A publish that broke off may have reached the record, and not yet the catalogue. Only its note leads there.
  void read_if_unfinished(PeerClient& peer, Key key);
  // The same for all that the collection has noted under this name.
  void read_unfinished(PeerClient& peer, Collection collection, NameTag name);
  // As the network has it now. The survey stays as it is.
  std::optional<Note> current_note(PeerClient& peer, Key key) const;
  // The listings of the file's name that have ended, but for namesakes from elsewhere.
  void read_endings(PeerClient& peer, const File& file);
  // Whether an image was removed or lost its thumbnail, and no sync has noted its look.
  bool has_unnoted_wishes(PeerClient& peer);

  // Above that of every note.
  uint64_t run_number() const { return run_number_; }
  // The first batch also takes that number, and all others wait for it.
  bool save(PeerClient& peer, NoteBatch& notes);
  // Saves each only over the note that the survey has, which stays as it is. False if another has taken that one's
  // place.
  bool save_unless_changed(PeerClient& peer, const std::map<Key, Note>& notes, const NoteBatch& beside = {});
  void save_run_of(PeerClient& peer, Trouble trouble, Collection collection, uint64_t number);
  void note_saved(const Write& write);
  // Version 0.4.0 kept no note of a withdrawal, so a picture's listing without a thumbnail counts as withdrawn.
  void note_picture(ImageId image);

  // Copies, which stay as they are.
  std::vector<Entry> named(NameTag name) const;
  std::vector<Entry> of(ImageId image) const;
  Entry at(Key key) const;
  Holdings holdings() const;
  // No copy. REQUIRES: no other thread uses the survey meanwhile.
  Holdings& holdings_in_place() { return holdings_; }
  // Whether its name or its image was listed before this sync.
  bool was_in_catalogue(Key key) const { return first_names_.contains(key.name) || first_images_.contains(key.image); }
  // Whether a note promises that the image's look is in the network.
  bool has_look_of(ImageId image) const;
  // Of the listing as it was read, or else of the tombstone that covers it. Empty if the record had neither.
  std::string version_of(Key key) const;

 private:
  std::optional<Note> interpreted(const std::string& stored) const;
  bool read_whole(PeerClient& peer, size_t most);
  // REQUIRES: the lock is held.
  void take_listing(std::pair<Key, Listing> item);
  void merge(ImageId image, const Json& record);

  const std::function<Note(Note)> interpret_;
  bool reads_on_demand_ = false;
  uint64_t run_number_ = 1;
  std::mutex first_batch_;
  bool is_run_number_saved_ = false;
  mutable std::mutex mutex_;
  Holdings holdings_;
  std::map<Key, std::string> versions_;
  // For each record that has been read, the version of its removal under all names.
  std::map<ImageId, std::string> records_;
  std::set<NameTag> names_read_;
  std::set<Key> notes_read_;
  std::optional<Json> removed_;
  std::set<NameTag> first_names_;
  std::set<ImageId> first_images_;
  std::set<Key> without_thumbnail_;
};

}  // namespace mosaic::app::client::sync
