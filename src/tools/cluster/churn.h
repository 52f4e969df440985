#pragma once

#include <cstdint>
#include <filesystem>

namespace mosaic::tools::cluster {

struct ChurnOptions {
  // Of this cluster's peers.
  double percent_an_hour = 3;
  // These are killed. The others leave.
  double abrupt_share = 0.5;
  double duration_s = 600;
  // Machines that churn together need different seeds. Zero draws one.
  uint64_t seed = 0;
};

// Takes peers away for good at random times, and replaces each by a join. Prints a line for each event, and returns
// once the last newcomer is ready. False if a leave or a join failed.
bool churn(const std::filesystem::path& folder, const ChurnOptions& options);

}  // namespace mosaic::tools::cluster
