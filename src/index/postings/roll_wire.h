// A roll call and its roll, packed. They are parts of a lookup and of its answer. See docs/formats/vocabulary.md.
#pragma once

#include <optional>
#include <string>

#include "runtime/bytes.h"
#include "storage/roll_call.h"

namespace mosaic::index {

std::string bytes_of_call(const storage::RollCall& call);
// Takes all that is left. Nothing if it is malformed, or passes a limit.
std::optional<storage::RollCall> read_call(ByteReader& reader);

// Distances are rounded. In a roll of over `most_named` they are rough, and so are the scales.
void append_roll(std::string& out, const storage::Roll& roll, size_t most_named);
storage::Roll read_roll(ByteReader& reader);

}  // namespace mosaic::index
