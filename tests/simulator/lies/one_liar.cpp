#include "tests/simulator/lies/one_liar.h"

#include "dht/gossip/fact_store.h"
#include "dht/routing.pb.h"
#include "dht/routing_methods.h"
#include "runtime/bytes.h"

namespace mosaic::simulator {
namespace {

constexpr size_t kImages = 40;
constexpr Duration kBetweenRequests = 250ms;

Task<> tell(transport::Rpc* rpc, Address to, transport::Method method, std::string body) {
  co_await rpc->call({to}, method, std::move(body), {.timeout = 5s});
}

ClusterOptions with_peers(ClusterOptions options, size_t peers) {
  options.peers = peers;
  return options;
}

}  // namespace

OneLiar::OneLiar(ClusterOptions options) : simulation(1, with_peers(std::move(options), GetParam())) {
  simulation.require_settling();
  while (simulation.images.size() < kImages) {
    simulation.world.run(simulation.users.publish(cluster.peer(0), simulation.users.new_image()));
  }
  simulation.require_settling();
}

std::vector<Peer*> OneLiar::honest() {
  std::vector<Peer*> peers = cluster.running();
  std::erase(peers, &liar);
  return peers;
}

void OneLiar::tamper(Edit edit) {
  simulated::Fabric& fabric = simulation.world.fabric();
  fabric.set_filter([this, &fabric, edit = std::move(edit)](Address from, Address to, std::string_view datagram) {
    if (from != liar.host.address() || is_resending_) {
      return true;
    }
    const transport::Cipher::Opened opened = cipher_.open(datagram).value();
    ByteReader reader(opened.text);
    auto frame = reader.read<transport::Frame>();
    std::string rest(reader.rest());
    edit(frame, rest);
    std::string sealed;
    cipher_.seal(opened.envelope, bytes_of(frame), rest, sealed);
    if (frame.patient != 0) {
      sealed.front() = static_cast<char>(patient_mark(sealed.size()));
    }
    is_resending_ = true;
    fabric.send(from, to, sealed);
    is_resending_ = false;
    return false;
  });
}

void OneLiar::tell_all(Peer& teller, transport::Method method, const std::string& body) {
  for (const Peer* peer : honest()) {
    teller.requests.spawn(tell(&teller.node->rpc(), peer->host.address(), method, body));
  }
}

void OneLiar::spread(Peer& teller, dht::TopicId topic, const std::string& fact) {
  dht::wire::News news;
  news.set_link(dht::wire::News::VISIT);
  pack_fact(*news.mutable_facts(), topic, fact);
  tell_all(teller, dht::kNewsMethod, news.SerializeAsString());
}

bool OneLiar::has_seat(dht::Key key) {
  return std::ranges::any_of(liar.node->dht().status().ranges,
                             [key](const dht::RangeStatus& held) { return held.range.contains(key); });
}

dht::RangeStatus OneLiar::range_of(dht::Key key) {
  const std::vector<dht::RangeStatus> held = cluster.holders_of(key).at(0)->node->dht().status().ranges;
  return *std::ranges::find_if(held, [key](const dht::RangeStatus& one) { return one.range.contains(key); });
}

dht::Key OneLiar::foreign_key() {
  for (const Image& image : simulation.images) {
    if (!has_seat(image.picture.id.key)) {
      return image.picture.id.key;
    }
  }
  throw std::logic_error("the liar has a seat in the range of every image");
}

double OneLiar::serve_for(Duration length) {
  std::vector<Future<Answer>> answers;
  Users& users = simulation.users;
  for (const Time end = simulation.world.now() + length; simulation.world.now() < end && !simulation.failed();) {
    const std::vector<Peer*> peers = honest();
    Peer& peer = *peers[random.below(peers.size())];
    answers.push_back(answers.size() % 4 == 0
                          ? users.publish(peer, users.new_image())
                          : users.search_for_copy(peer, simulation.images[random.below(simulation.images.size())]));
    simulation.run_for(kBetweenRequests);
  }
  double complete = 0;
  for (Future<Answer>& answer : answers) {
    complete += simulation.world.run(std::move(answer)) == Answer::complete ? 1 : 0;
  }
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
  return complete / static_cast<double>(answers.size());
}

std::set<Address> OneLiar::named() {
  std::set<Address> named;
  for (Peer* peer : honest()) {
    std::ranges::copy(peer->node->dht().directory().false_words().repeaters(), std::inserter(named, named.end()));
  }
  return named;
}

void OneLiar::expect_no_lasting_harm() {
  cluster.kill_for_good(liar);
  simulation.require_full_recovery();
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
}

}  // namespace mosaic::simulator
