// The faults that a network must take in its stride, each with its limits. journal/stress-trials.md lists them.
#pragma once

#include "tests/simulator/stress/report.h"
#include "tests/simulator/stress/trial.h"

namespace mosaic::simulator {

std::vector<std::string> row_names();
// REQUIRES: one of those names.
Report run_row(std::string_view name, TrialOptions options);

}  // namespace mosaic::simulator
