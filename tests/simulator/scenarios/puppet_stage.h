// One real peer among six puppets, which say exactly what a test tells them to. It reaches the moments that a whole
// network passes through too rarely, or too briefly, for random faults to hit.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "dht/common_wire.h"
#include "dht/consensus/replica.h"
#include "dht/context.h"
#include "dht/entry_wire.h"
#include "runtime/simulated/world.h"
#include "search/node.h"

namespace mosaic::dht {

class PuppetStage : public ::testing::Test {
 protected:
  static constexpr Key kKey{42};
  // Deep enough that nobody wants to split it.
  static constexpr Range kRange{.first = {}, .depth = 8};

  struct Puppet {
    explicit Puppet(simulated::Host& on)
        : host(on),
          rpc(on.runtime(), {}, on.address()),
          info{.id = PeerId{on.address().host},
               .incarnation = rpc.self().incarnation,
               .address = on.address(),
               .machine = on.address().host} {}

    simulated::Host& host;
    transport::Rpc rpc;
    PeerInfo info;
  };

  PuppetStage() {
    start();
    while (puppets.size() + 1 < kVoters) {
      puppets.emplace_back(world.add_host());
    }
    world.run_for(100ms);
  }

  void start() { node.emplace(host.runtime(), search::NodeOptions{.address = host.address()}); }

  void restart_after_power_cut() {
    host.power_cut([this] { node.reset(); });
    start();
  }

  // The puppets in order, with the real peer put in at `place`. The first `serving` serve, and the next `filling` fill.
  Config config(Epoch epoch, size_t place, size_t serving = kHolders, size_t filling = 0) {
    Config made{.range = kRange, .epoch = epoch};
    for (size_t i = 0; i < kVoters; ++i) {
      const Role role = i < serving ? Role::serving : (i < serving + filling ? Role::filling : Role::witness);
      made.members.push_back({.peer = i == place ? node->dht().self() : puppets[i < place ? i : i - 1].info,
                              .role = role,
                              .admitted = role == Role::witness ? 0 : Epoch{1}});
      made.steady_peers.push_back(made.members.back().peer.id);
    }
    made.record_holders();
    return made;
  }

  static Config successor_without(Config config, const PeerInfo& dropped) {
    ++config.epoch;
    std::erase_if(config.members, [&](const Member& member) { return member.peer == dropped; });
    return config;
  }

  template <typename Answer, typename Question>
  Answer ask(Puppet& asker, transport::Method method, const Question& question) {
    return world.run(asker.rpc.ask<Answer>({.address = host.address()}, method, question, 20s)).value();
  }

  // `answer` maps a question to a reply, which leaves after `delay`.
  template <typename Question, typename Function>
  static void script(Puppet& puppet, transport::Method method, Function answer, Duration delay = {}) {
    puppet.rpc.serve(method, [&puppet, answer, delay](transport::Request request) {
      Question question;
      ASSERT_TRUE(question.ParseFromString(request.body));
      Clock& clock = puppet.host.clock();
      clock.schedule(clock.now() + delay,
                     [reply = std::move(request.reply), body = answer(question).SerializeAsString()] { reply(body); });
    });
  }

  void announce(const Config& decided) {
    wire::Configs configs;
    *configs.add_configs() = to_wire(decided);
    ask<wire::Empty>(puppets.back(), method::kLearn, configs);
  }

  static wire::Proposal proposal(const Config& current, uint64_t round, const std::optional<Config>& next = {}) {
    wire::Proposal made;
    *made.mutable_current() = to_wire(current);
    *made.mutable_ballot() = to_wire(Ballot{.round = round});
    if (next) {
      *made.mutable_value()->add_configs() = to_wire(*next);
    }
    return made;
  }

  wire::Vote propose(const wire::Proposal& made) { return ask<wire::Vote>(puppets.back(), method::kPropose, made); }

  static Batch value_at_key() {
    Batch batch;
    batch.add({.key = kKey, .name = "value", .version = Version{1}, .value = "x"});
    return batch;
  }

  wire::Verdict forward_write(const Config& in) {
    wire::Forward forward;
    wire::Forward::Part& part = *forward.add_parts();
    *part.mutable_at() = range_epoch(in);
    part.set_entries(to_wire(value_at_key()));
    return ask<wire::ForwardReply>(puppets.front(), method::kForward, forward).verdicts(0);
  }

  bool stores_value() { return node->store().get(kKey, "value").has_value(); }

  simulated::World world{1};
  simulated::Host& host = world.add_host();
  std::optional<search::Node> node;
  std::deque<Puppet> puppets;
};

}  // namespace mosaic::dht
