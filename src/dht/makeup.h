#pragma once

namespace mosaic::dht {

// What the configurations of its ranges say of a network, and the directory does not.
struct Makeup {
  // It is one of three peers, as opposed to a larger one that misses some.
  bool is_of_three = false;
  // See Config::needs_two_machines.
  bool needs_two_machines = false;
  // A range saves no write for that reason, and all have the votes to outlast the restart that would lift it.
  bool lacks_second_machine = false;

  bool operator==(const Makeup&) const = default;
};

}  // namespace mosaic::dht
