// A simulated network of peers up to the index layer, and a model of what it has acknowledged.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "index/index.h"
#include "runtime/simulated/world.h"

namespace mosaic::index {

struct IndexPeer {
  IndexPeer(simulated::Host& host, const dht::Options& dht_options, const IndexOptions& options);

  // Nothing for a lookup that failed.
  Task<std::vector<std::optional<storage::Nearest>>> look_up(std::vector<vision::Code> codes, Duration patience = 30s);

  Runtime& runtime;
  transport::Rpc rpc;
  storage::DiskStore store;
  dht::Dht dht;
  Index index;
};

class IndexNetwork {
 public:
  // Returns once every peer is ready. The first `peers_together` share a machine, and the others are on machines
  // of `peers_on_each`.
  IndexNetwork(uint64_t seed, size_t peer_count, IndexOptions options, size_t peers_together = 1,
               size_t peers_on_each = 1);

  IndexPeer& peer(size_t number) { return *peers_.at(number); }
  std::vector<size_t> running() const;
  size_t any_peer();
  // The running peer that takes itself for the word's first holder.
  std::optional<size_t> first_holder(Word word);
  void cut_power(size_t number);
  void start(size_t number);

  // Publishes in the background, and enters the image in the model once it is acknowledged.
  dht::Key begin_publish(size_t via, std::vector<vision::Code> codes);
  void finish_publishes();
  // Publishes images of `per_image` codes each at random peers, one image after another.
  void publish(const std::vector<vision::Code>& codes, size_t per_image = 50);
  void remove(dht::Key image);
  // Plans are offered in the background.
  void begin_proposal(size_t via, std::vector<Plan> plans);
  // Waits until no handover is left and all peers know the same vocabulary.
  void settle();

  // Every `stride`th acknowledged posting is found from that peer.
  void expect_found(size_t via, size_t stride = 1);
  // Each acknowledged posting is stored at three peers or more, under the word that the vocabulary gives, and the
  // holders of a word store no other posting. REQUIRES: settled.
  void expect_stored_exactly();

  simulated::World world;
  std::map<dht::Key, std::vector<vision::Code>> images;

 private:
  dht::Options dht_options(size_t number);
  Task<> publishing(size_t via, dht::Key image, std::vector<vision::Code> codes);

  IndexOptions options_;
  size_t peers_together_;
  size_t peers_on_each_;
  std::vector<std::unique_ptr<IndexPeer>> peers_;
  TaskScope publishes_;
  TaskScope proposals_;
};

}  // namespace mosaic::index
