#pragma once

namespace mosaic::app {

// From now on the process can compute, use the files that it has open, and talk over IPv4. It can open no file and no
// local socket, start no program, and neither signal nor inspect another process. Other system calls fail with ENOSYS.
// Throws std::system_error if the kernel will not do that. REQUIRES: there is one thread.
void confine_to_sockets();

}  // namespace mosaic::app
