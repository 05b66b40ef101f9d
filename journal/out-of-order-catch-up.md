# Out-of-order catch-up
