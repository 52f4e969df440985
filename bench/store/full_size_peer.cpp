// What whole_peer.py needs to make a peer of a small network as large as one among 60,000.
//
//   full_size_peer vocabulary COPY_SET > FILE   250,000 words, of which 16 take all of the copy set
//   full_size_peer peer OPTIONS                 `mosaic peer`, in a process that also has a full network's tables
#include <sodium.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <deque>
#include <iostream>
#include <random>

#include "app/peer/commands.h"
#include "dht/directory/copy_counter.h"
#include "index/vocabulary/vocabulary_file.h"
#include "tests/app/peer/absent_network.h"
#include "tests/dht/routing/routing_network.h"
#include "tools/load/copy_set_file.h"
#include "transport/routes.h"
#include "transport/sessions.h"

namespace mosaic {
namespace {

constexpr size_t kPeers = 60'000;
constexpr size_t kPeersOnAMachine = 60;
constexpr size_t kFactsInABurst = 1000;
constexpr size_t kWords = 250'000;
// One peer's share of the words, with four copies of each.
constexpr size_t kUsedWords = 16;
constexpr size_t kFanout = 8;
constexpr size_t kSampledImages = 100;

// The unused words lie under a centre that is far from every descriptor.
std::string make_vocabulary(const std::filesystem::path& copy_set) {
  const tools::load::CopySetFile collection(copy_set / "collection");
  std::vector<vision::Code> sample;
  for (size_t image = 0; image < kSampledImages; ++image) {
    std::ranges::transform(collection.image(image).descriptors, std::back_inserter(sample), vision::encode);
  }
  const vision::Centres used = vision::Centres::train(sample, kUsedWords, 1);
  std::vector<vision::Code> centres(used.codes().begin(), used.codes().end());
  centres.emplace_back().fill(0xff);
  const auto root = index::Plan::split(index::kFirstWord, vision::Centres(centres), index::Cause::imported, 0);

  std::string file = std::string(index::kVocabularyFileHeader) + index::vocabulary_record(root);
  std::mt19937 random(1);
  for (std::deque<index::Word> open{root.successor(used.size())}; open.size() < kWords; open.pop_front()) {
    centres.resize(kFanout);
    std::ranges::generate(centres, [&] { return sample[random() % sample.size()]; });
    const auto plan = index::Plan::split(open.front(), vision::Centres(centres), index::Cause::imported, 0);
    file += index::vocabulary_record(plan);
    for (size_t member = 0; member < plan.fanout(); ++member) {
      open.push_back(plan.successor(member));
    }
  }
  return file;
}

// The product's own tables, filled as in a full network. They stand beside the running peer's and send nothing: the
// peers in them do not exist, and a peer that knew of them would move its ranges there.
class FullTables {
 public:
  FullTables() : sessions_(network_.world().host(network_.add()).clock()) {
    app::testing::AbsentNetwork absent(network_[0].directory, network_.world().random(), kPeers, kPeersOnAMachine);
    for (size_t peer = 0; peer < kPeers; ++peer) {
      routes_.heard_from(absent.info(peer).contact());
      sessions_.next_to(absent.info(peer).incarnation);
      absent.declare(peer, {});
      pass_on_news();
    }
    for (size_t range = 0; range < absent.ranges(); ++range) {
      absent.assign(range, absent.team_of(range));
      pass_on_news();
    }
    check(network_[0].directory.peer_count() > kPeers, "the directory lists every peer");
  }

 private:
  // Gossip forgets news once its turn has come, which needs time to pass.
  void pass_on_news() {
    if (++facts_ % kFactsInABurst == 0) {
      network_.world().run_for(50ms);
    }
  }

  size_t facts_ = 0;
  dht::testing::RoutingNetwork network_{1};
  transport::Sessions sessions_;
  transport::Routes routes_;
  dht::CopyCounter copies_{network_[0].directory};
};

}  // namespace
}  // namespace mosaic

int main(int argc, char** argv) try {
  std::signal(SIGPIPE, SIG_IGN);
  mosaic::check(sodium_init() >= 0, "libsodium starts");
  CLI::App program("The parts of a full-size peer");
  program.require_subcommand(1);
  std::filesystem::path copy_set;
  program.add_subcommand("vocabulary")
      ->callback([&] { std::cout << mosaic::make_vocabulary(copy_set); })
      ->add_option("copy_set", copy_set)
      ->required();
  std::optional<mosaic::FullTables> tables;
  mosaic::app::add_peer_command(program);
  program.get_subcommand("peer")->preparse_callback([&](size_t /*arguments*/) { tables.emplace(); });
  CLI11_PARSE(program, argc, argv);
} catch (const std::exception& error) {
  std::cerr << "full_size_peer: " << error.what() << "\n";
  return 1;
}
