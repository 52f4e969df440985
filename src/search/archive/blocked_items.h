// Blocked listings stay stored, so a backup has them. It also says what hid them, since orders count in one network
// only.
#pragma once

#include <vector>

#include "search/blocks.h"
#include "search/records/absorb_item.h"

namespace mosaic::search {

// They name the blocks' subjects. A merge ignores them.
std::vector<CopiedItem> items_naming(const Blocks& blocks);
bool names_blocks(const CopiedItem& item);
void add_named_blocks(const CopiedItem& item, Blocks& blocks);

// Takes out the live listings that the blocks hide, and returns those blocks. It leaves no entry if nothing is left to
// merge.
Blocks take_out_blocked(CopiedItem& item, const Blocks& blocks);

}  // namespace mosaic::search
