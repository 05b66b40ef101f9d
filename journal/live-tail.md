# Live tails

A tail that kept up cost more than the appends that it delivered. Nearly each record was its own page, with a watch, a read, five goroutine hand-offs and a message.
The leader now passes each append to its subscribers as it applies the entry, and one goroutine of each stream encodes the records of all its tenants.
