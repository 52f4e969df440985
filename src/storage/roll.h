// A holder's side of a roll call.
#pragma once

#include <cstdint>

#include "storage/posting_list.h"
#include "storage/roll_call.h"

namespace mosaic::storage {

// Returns how many signatures it compared. It changes nothing,
// except that it may mark runs as damaged. REQUIRES: the list has cells.
uint32_t call_roll(const PostingList& list, const vision::Code& code, const RollCall& call, Roll& roll);
// Only brings the pages of that roll into the cache. For any thread.
void fetch_roll(std::span<Run* const> segments, const vision::Code& code, const RollCall& call);

}  // namespace mosaic::storage
