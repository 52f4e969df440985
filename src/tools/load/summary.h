// The figures that a report comes to. journal/load-generator.md explains each.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "tools/load/report.h"

namespace mosaic::tools::load {

nlohmann::json summarize(const Report& report);
// For people, from what `summarize` returns.
std::string summary_text(const nlohmann::json& summary);
std::string timeline_text(const nlohmann::json& summary);

}  // namespace mosaic::tools::load
