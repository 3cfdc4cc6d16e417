# Where the time of a full-size catch-up goes

## Question

Runs of 800 devices on one machine scale the relay's processor and limits by hand, and share 32 cores between devices and relays.
They cannot say what 8,000 devices wait for when each relay has a machine of its own. Before the catch-up is redesigned: in
`valley-rejoin`, with and without mirrors, and in `valley-storm`, how long does each phase take, what are devices and relays
doing until 90% have finished, and why are the last ones last?

The smallest cluster that has carried these scenarios has 21 machines of 8 cores, five of them for relays.
