# HANG-480: an outgoing connection took the port of a local server

Eleven of 296 identical local runs, one on each machine of a fleet, failed at their start. Those whose cause was read had "address already in use". The launcher chose ports between 10,000 and 32,000 since they lie below Linux's default ephemeral range.
On these machines that range began at 16,384, so a server that had already started could dial out from the port of one that had not.

Reading the range from `/proc` would leave no ports on a machine that has widened it to all. The launcher now keeps a TCP socket bound to each port, with `SO_REUSEADDR` and without listening. The kernel skips such a port for outgoing connections, and a server can still bind it.
In a network namespace with ten ephemeral ports, eight of them reserved, connections took only the other two.
