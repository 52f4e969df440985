#pragma once

#include <set>

#include "tests/search/archive/whole_backup.h"
#include "tests/search/records/record_network.h"

namespace mosaic::search {

inline vision::Features picture(uint32_t number) { return with_keypoints(made_up_image(number)); }

// Its writes are by kOurs, and must succeed.
class BackedUpNetwork : public RecordNetwork {
 public:
  using RecordNetwork::RecordNetwork;

  Time soon() { return in(10s, kOurs); }
  void add(uint32_t number, ListingEdit edit) { ASSERT_TRUE(publish(kOurs, picture(number), std::move(edit))); }
  void edit(uint32_t number, ListingEdit edit) {
    ASSERT_TRUE(world.run(node(kOurs).publisher().amend(id_of(picture(number)), std::move(edit), soon())));
  }
  void end(uint32_t number, std::optional<std::string> name = {}) {
    ASSERT_TRUE(remove(kOurs, id_of(picture(number)), std::move(name)));
  }

  std::set<size_t> holders(dht::Key key) {
    const std::vector<size_t> peers = holders_of({key});
    return {peers.begin(), peers.end()};
  }
  void kill(const std::set<size_t>& peers) {
    world.run_for(kTidyTime);
    for (const size_t peer : peers) {
      crash(peer);
    }
    world.run_for(15s);
  }
  void recover_without(const std::set<size_t>& dead) {
    size_t survivor = 0;
    while (dead.contains(survivor)) {
      ++survivor;
    }
    EXPECT_FALSE(world.run(node(survivor).dht().force_recovery()).failure);
  }

  std::optional<Backup> try_to_back_up(std::optional<PublisherId> publisher = std::nullopt) {
    return read_whole_backup(
        [&](const BackupQuery& query) { return world.run(node(kOurs).backups().read(query, soon())); }, publisher);
  }
  Backup back_up() { return try_to_back_up().value(); }

  // Through the peer that does not have the publisher's key.
  Absorbed restore(const Backup& backup) {
    Absorbed total;
    for (const CopiedItem& item : backup) {
      const Outcome<Absorbed> absorbed = world.run(node(kTheirs).restorer().absorb(item, in(10s, kTheirs)));
      EXPECT_TRUE(absorbed) << absorbed.failure().message;
      total += absorbed ? *absorbed : Absorbed();
    }
    return total;
  }

  // Each listing's "name=title".
  using Texts = std::set<std::string>;
  Texts texts(uint32_t number) {
    Texts found;
    for (const Listing& listing : read(id_of(picture(number))).listings) {
      found.insert(listing.label.name + "=" + listing.label.title);
    }
    return found;
  }
  Texts catalogue() {
    Texts found;
    for (const CatalogueItem& item : list(kOurs)) {
      found.insert(item.label.name + "=" + item.label.title);
    }
    return found;
  }
  std::string thumbnail(uint32_t number) {
    return read(id_of(picture(number)), RecordQuery::Extra::thumbnail).thumbnail;
  }
  // Through its postings alone.
  bool finds(uint32_t number) {
    vision::Features part = made_up_image(number);
    part.descriptors.pop_back();
    return search(std::move(part)) == std::vector{id_of(picture(number))};
  }
  bool counts_as_removed(const std::string& name) {
    const CatalogueQuery query{
        .publisher = node(kOurs).publisher().id(), .name = name, .items = CatalogueQuery::Items::removals};
    return !world.run(node(kOurs).catalogues().list(query, soon()))->items.empty();
  }
};

}  // namespace mosaic::search
