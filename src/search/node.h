// A whole peer, less its HTTP server. The simulator and `mosaic peer` both run this class.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "dht/dht.h"
#include "index/index.h"
#include "search/archive/backup_reader.h"
#include "search/archive/restorer.h"
#include "search/blocks.h"
#include "search/notes/notes.h"
#include "search/query/searcher.h"
#include "search/records/catalogue.h"
#include "search/records/publisher.h"
#include "search/records/record_reader.h"
#include "storage/disk_store.h"

namespace mosaic::search {

struct RepairCounters;

struct NodeOptions {
  transport::NetworkSecret secret{};
  // If given, it takes the secret's place. It must outlive the node.
  transport::Keyring* keyring = nullptr;
  // What `get` and `thumbnail` leave out. Likewise.
  const Blocks* blocks = nullptr;
  // The address that other peers know this one by.
  Address address;
  // Signs what is published and removed through this peer.
  PublisherSeed publisher_seed{};
  // The most to send to other peers. Zero is no limit.
  uint64_t upload_bytes_per_second = 0;
  // Lowers that to what the line carries, which spares a household most of a second. Off among private addresses, where
  // a cluster's machines share lines and no household does: journal/upload-gauge.md
  bool gauges_upload = false;
  dht::Options dht;
  storage::StoreOptions store;
  index::IndexOptions index;
};

// Starts at once, and may be destroyed at any moment. Tasks that use it must be destroyed first.
class Node {
 public:
  // Throws std::runtime_error if a newer version of Mosaic wrote the data.
  Node(Runtime& runtime, const NodeOptions& options);
  ~Node();

  Publisher& publisher();
  Searcher& searcher();
  RecordReader& records();
  CatalogueReader& catalogues();
  Notes& notes();
  Restorer& restorer();
  BackupReader& backups();
  // Fails with `not_found` unless the image has a live listing.
  Task<Outcome<Record>> get(ImageId id, RecordQuery::Extra extra, Time deadline);
  Task<Outcome<Record>> get_live(RecordQuery query, Time deadline);
  // That of a listing of this publisher and this name. Without a publisher, this peer's own goes before any other.
  // Of the filter, only the `publishers` count.
  Task<Outcome<std::string>> thumbnail(ImageId id, std::optional<PublisherId> publisher,
                                       std::optional<std::string> name, Time deadline, ListingFilter filter = {});
  // Asks each holder of each of the image's postings what it really stores.
  Task<Outcome<index::Audit>> audit(ImageId id, Time deadline);

  transport::Rpc& rpc();
  storage::DiskStore& store();
  dht::Dht& dht();
  index::Index& index();

  // Records whose body this peer stores.
  uint64_t images_stored() const;
  // Records that this peer has yet to check for an unfinished publish or for clean-up.
  size_t records_to_tidy() const;
  // Copies that a recovery has overruled, or that were set aside to rejoin.
  bool has_copies_to_hand_in() const;
  // See HandIn::damage.
  std::optional<std::string> damage_to_hand_in() const;
  // Whether a range that it serves has yet to end its repair, or the network awaits a hand-in.
  bool is_mending() const;
  const RepairCounters& repair_counters() const;

 private:
  struct Parts;

  Task<Outcome<Record>> get_with_any_thumbnail(RecordQuery query, Time deadline);

  std::unique_ptr<Parts> parts_;
};

}  // namespace mosaic::search
