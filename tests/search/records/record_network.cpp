#include "tests/search/records/record_network.h"

#include "dht/directory/directory.h"
#include "tests/vision/made_up_descriptors.h"

namespace mosaic::search {

vision::Features made_up_image(uint32_t number, size_t descriptors) {
  std::mt19937 random(number);
  return {.descriptors = vision::made_up_descriptors(descriptors, random)};
}

vision::Features with_keypoints(vision::Features features) {
  for (const vision::Descriptor& descriptor : features.descriptors) {
    features.keypoints.push_back(
        {static_cast<uint16_t>(descriptor[0] * 500), static_cast<uint16_t>(descriptor[1] * 300), 150, descriptor[2]});
  }
  features.width = 640;
  features.height = 480;
  features.thumbnail = "thumbnail";
  return features;
}

RecordNetwork::RecordNetwork(uint64_t seed, size_t more_holders, index::IndexOptions index_options)
    : world(seed), index_options_(index_options), nodes_(kHolders + 2 + more_holders) {
  for (size_t peer = 0; peer < nodes_.size(); ++peer) {
    world.add_host();
    start(peer, peer == 0 ? kHolders + more_holders : 0);
  }
  check(world.run_until(
            [&] { return std::ranges::all_of(nodes_, [](auto& node) { return node->dht().status().ready; }); }),
        "the network is founded");
  world.run_for(5s);
}

void RecordNetwork::start(size_t peer, size_t founding_peers) {
  nodes_.at(peer) = std::make_unique<Node>(world.host(peer).runtime(),
                                           NodeOptions{.blocks = &blocks,
                                                       .address = world.host(peer).address(),
                                                       .publisher_seed = peer == kTheirs ? kTheirKey : kOurKey,
                                                       .dht = {.machine = std::to_string(peer),
                                                               .contacts = {world.host(0).address()},
                                                               .founding_peers = founding_peers,
                                                               .client_only = peer == kOurs || peer == kTheirs,
                                                               .balance = false},
                                                       .store = {.min_free_bytes = 0},
                                                       .index = index_options_});
}

void RecordNetwork::crash(size_t peer) {
  world.host(peer).crash([&] { nodes_.at(peer).reset(); });
}

Outcome<ImageId> RecordNetwork::publish(size_t peer, vision::Features image, ListingEdit edit, Duration limit) {
  return world.run(node(peer).publisher().publish(std::move(image), std::move(edit), in(limit, peer)));
}

Outcome<Published> RecordNetwork::replace(size_t peer, vision::Features image, ListingEdit edit) {
  return world.run(node(peer).publisher().replace(std::move(image), std::move(edit), in(10s, peer)));
}

Outcome<Removal> RecordNetwork::remove(size_t peer, ImageId id, std::optional<std::string> name, Duration limit) {
  return world.run(node(peer).publisher().remove(id, std::move(name), in(limit, peer)));
}

Record RecordNetwork::read(ImageId id, RecordQuery::Extra extra) {
  return world.run(node(kTheirs).records().read(RecordQuery::of(id, extra), in(10s, kTheirs))).value();
}

std::vector<ImageId> RecordNetwork::search(vision::Features image) {
  const Outcome<SearchAnswer> answer = world.run(node(kTheirs).searcher().search({.image = std::move(image)}));
  EXPECT_FALSE(answer->partial());
  std::vector<ImageId> ids;
  for (const SearchResult& result : answer->results) {
    ids.push_back(result.record.id);
  }
  return ids;
}

std::vector<CatalogueItem> RecordNetwork::list(size_t peer, size_t page_size) {
  std::vector<CatalogueItem> items;
  CatalogueQuery query{.publisher = node(peer).publisher().id(), .limit = page_size};
  do {
    const Outcome<CataloguePage> page = world.run(node(peer).catalogues().list(query, in(10s, peer)));
    EXPECT_LE(page->items.size(), page_size);
    items.insert(items.end(), page->items.begin(), page->items.end());
    query.after = page->next;
  } while (!query.after.empty());
  return items;
}

size_t RecordNetwork::fewest_copies(ImageId id) {
  return world.run(node(kTheirs).audit(id, in(10s, kTheirs)))->min_copies;
}

std::vector<size_t> RecordNetwork::holders_of(ImageId id) {
  std::vector<size_t> holders;
  const dht::Route route = node(kTheirs).dht().directory().route(id.key).value();
  for (const dht::PeerInfo& holder : route.holders) {
    for (size_t peer = 0; peer < nodes_.size(); ++peer) {
      if (world.host(peer).address() == holder.address) {
        holders.push_back(peer);
      }
    }
  }
  return holders;
}

uint64_t RecordNetwork::postings_stored() {
  uint64_t postings = 0;
  for (const std::unique_ptr<Node>& node : nodes_) {
    postings += node ? node->store().totals().postings : 0;
  }
  return postings;
}

uint64_t RecordNetwork::images_stored() {
  uint64_t images = 0;
  for (const std::unique_ptr<Node>& node : nodes_) {
    images += node ? node->images_stored() : 0;
  }
  return images;
}

}  // namespace mosaic::search
