// Tells the client that floods a peer from its other users.
#pragma once

#include <string>
#include <vector>

#include "runtime/clock.h"

namespace mosaic::app {

class ClientShares {
 public:
  explicit ClientShares(const Clock& clock) : clock_(clock), faded_at_(clock.now()) {}

  // Counts a request, whether or not it will be served, and returns its `client_share` for dht::Admission. That is 1
  // for the client that has lately asked the most, and near 0 for a modest one beside a flood.
  double count(const std::string& client, double cost);

 private:
  struct Client {
    std::string name;
    double load = 0;
  };

  const Clock& clock_;
  Time faded_at_;
  // The heaviest few.
  std::vector<Client> clients_;
};

}  // namespace mosaic::app
