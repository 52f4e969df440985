#pragma once

namespace mosaic::extractor {

// From now on the process can compute, and use the files that it has open, and no more: it can open no file or socket,
// start no program, and neither signal nor inspect another process. Other system calls fail with ENOSYS.
// Throws Refused if the kernel will not do that.
void confine_this_process();

}  // namespace mosaic::extractor
