// The figures that a report comes to. docs/load.md explains each.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "app/load/report.h"

namespace mosaic::app::load {

nlohmann::json summarize(const Report& report);
// For people, from what `summarize` returns.
std::string summary_text(const nlohmann::json& summary);
std::string timeline_text(const nlohmann::json& summary);

}  // namespace mosaic::app::load
