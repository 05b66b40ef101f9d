# Stalls of the fast link

## Question

With a slow zone on [separate machines](time-breakdown.md#what-stands-in-the-way), the slowest 1% of the payments wait about 100 ms for the link between the two fast nodes of a triple.
In some of those episodes the UDP pings of both machines stay fast. Are they retransmissions, the kernel's congestion control, or a queue of our own? Loopback loses no packet, so one host cannot tell.

The smallest cluster for that is one triple at a quarter of the main job's load: three nodes and three generators.
