// How much of the truth about slow machines does an asker know, at sizes that whole peers cannot be simulated at?
// A machine knows of its own slowness at once here, so this measures only the spreading. See ../grades.md.
//
//   clang++ -O2 -std=c++20 -Isrc journal/experiments/grade_spread.cpp src/dht/directory/grade_book.cpp
//   a.out relayed|direct|stragglers PEERS MACHINES SLOW_SHARE TURN_SECONDS SECONDS LOAD
#include <cstdio>
#include <cstring>
#include <deque>
#include <random>
#include <string>

#include "dht/directory/grade_book.h"

using namespace mosaic;
using namespace mosaic::dht;

int main(int, char** argv) {
  const std::string design = argv[1];
  const size_t peers = std::stoul(argv[2]), machines = std::stoul(argv[3]);
  const double share = std::stod(argv[4]), turn = std::stod(argv[5]), seconds = std::stod(argv[6]);
  const double load = std::stod(argv[7]);
  const Duration gap = std::max<Duration>(2s, 10ms * machines), life = std::max<Duration>(30s, 8 * gap);
  constexpr int kSteps = 20;
  std::mt19937_64 random(1);
  const auto chance = [&](double odds) { return std::uniform_real_distribution()(random) < odds; };
  std::vector<GradeBook> books(peers);
  std::vector<bool> slow(machines);
  std::deque<size_t> victims;
  Duration now = 1h;
  const auto subject = [&](size_t peer) { return Subject(peer % machines); };
  const auto believes = [&](size_t peer, size_t other) {
    const GradeBook::Grade* grade = books[peer].find(subject(other));
    return grade != nullptr && grade->lag_code != 0;
  };
  const auto see = [&](size_t peer, size_t other, bool as_slow) {
    if (as_slow || believes(peer, other)) {
      books[peer].learn(GradeBook::Grade::of(subject(other), as_slow ? 20ms : 0ms, now), now);
    }
  };
  std::string bytes;
  const auto send = [&](size_t from, size_t to) {
    if (design == "direct") {
      see(to, from, slow[from % machines]);
    } else if (design == "relayed") {
      bytes.clear();
      books[from].tell(255, bytes);
      for (size_t at = 0; at < bytes.size(); at += sizeof(GradeBook::Grade)) {
        GradeBook::Grade grade;
        std::memcpy(&grade, &bytes[at], sizeof grade);
        books[to].learn(grade, now);
      }
    }
  };
  const auto call = [&](size_t from, size_t to) { send(from, to), send(to, from); };
  const auto strike = [&] {
    size_t machine;
    do machine = random() % machines;
    while (slow[machine]);
    slow[machine] = true;
    victims.push_back(machine);
  };
  while (victims.size() < share * machines) strike();
  double owed = 0, met_slow = 0, knew_slow = 0, met_quick = 0, wronged = 0;
  for (int step = 0; step < seconds * kSteps; ++step, now += Duration(1s) / kSteps) {
    for (owed += share * machines / turn / kSteps; owed >= 1; --owed) {
      strike();
      slow[victims.front()] = false;
      victims.pop_front();
    }
    for (size_t peer = 0; peer < peers; ++peer) {
      if ((step + peer) % kSteps == 0) {
        books[peer].forget_if([&](auto grade) { return grade.age(now) >= life; });
        if (const GradeBook::Grade* last = books[peer].find(subject(peer));
            peer < machines && (last == nullptr || last->age(now) >= (believes(peer, peer) == slow[peer] ? life / 3 : gap))) {
          see(peer, peer, slow[peer]);
        }
        // Heartbeats within the team, and now and then gossip or a witness.
        for (size_t mate = peer + 1; mate % 4 != 0; ++mate) call(peer, mate);
        if (chance(0.25)) call(peer, random() % peers);
      }
      // Writes through hubs.
      if (chance(load * 1.0 / kSteps)) call(peer, random() % peers);
      if (chance(load / 12 / kSteps)) {
        for (int lookup = 0; lookup < 110; ++lookup) {
          size_t holder = random() % peers;
          if (step > seconds * kSteps / 2) {
            (slow[holder % machines] ? met_slow : met_quick)++;
            (slow[holder % machines] ? knew_slow : wronged) += believes(peer, holder);
          }
          for (int tries = 1; tries < 4 && believes(peer, holder); ++tries) holder = holder / 4 * 4 + (holder + 1) % 4;
          call(peer, holder);
          // At its best: one reply tells the truth.
          if (design == "stragglers") see(peer, holder, slow[holder % machines]);
        }
      }
    }
  }
  std::printf("%-10s %s peers, %s machines, turns of %s s, load %s: knows %.1f%% of the slow, and wrongs %.1f%% of the quick\n",
              argv[1], argv[2], argv[3], argv[5], argv[7], 100 * knew_slow / met_slow, 100 * wronged / met_quick);
}
