package limits

// AddressBytes bounds a validator's address. It has room for the longest name that DNS allows, and a port.
const AddressBytes = 260
