#include "app/http/client_shares.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace mosaic::app {
namespace {

constexpr size_t kMostClients = 64;
// A flood of slow requests may send nothing new for seconds.
constexpr std::chrono::duration<double> kMemory = 5s;

}  // namespace

double ClientShares::count(const std::string& client, double cost) {
  const Time now = clock_.now();
  const double kept = std::exp((std::exchange(faded_at_, now) - now) / kMemory);
  for (Client& any : clients_) {
    any.load *= kept;
  }
  auto asker = std::ranges::find(clients_, client, &Client::name);
  if (asker == clients_.end()) {
    if (clients_.size() == kMostClients) {
      clients_.erase(std::ranges::min_element(clients_, {}, &Client::load));
    }
    asker = clients_.insert(clients_.end(), {.name = client});
  }
  asker->load += cost;
  double whole = 0;
  double if_none_asked_more = 0;
  for (const Client& any : clients_) {
    whole += any.load;
    if_none_asked_more += std::min(any.load, asker->load);
  }
  return if_none_asked_more / whole;
}

}  // namespace mosaic::app
