//! Replaces the C library's `getifaddrs`, which needs the netlink request that Android refuses to apps.
//! The mDNS library calls it too, so it has to be replaced by its symbol. It lists only IPv4 addresses.

#![allow(unsafe_code)]

use std::ffi::c_int;
use std::io;
use std::mem::zeroed;
use std::net::UdpSocket;
use std::os::fd::AsRawFd;

const MAX_ADDRESS_COUNT: usize = 64;

/// The list and everything that it points to, in one allocation that starts with the first node.
#[repr(C)]
struct InterfaceList {
    nodes: [libc::ifaddrs; MAX_ADDRESS_COUNT],
    addresses: [libc::ifreq; MAX_ADDRESS_COUNT],
    netmasks: [libc::ifreq; MAX_ADDRESS_COUNT],
}

/// Returns the head of a list that [`freeifaddrs`] frees, or null if there is no address.
fn list_interfaces() -> io::Result<*mut libc::ifaddrs> {
    let socket = UdpSocket::bind("0.0.0.0:0")?;
    let descriptor = socket.as_raw_fd();
    // SAFETY: these C structures are valid when zeroed. `ifc_len` is the size of the buffer, each other request
    // writes one `ifreq`, and all pointers stay inside the allocation, which does not move.
    unsafe {
        let list = Box::into_raw(Box::new(zeroed::<InterfaceList>()));
        let mut request: libc::ifconf = zeroed();
        request.ifc_len = size_of::<[libc::ifreq; MAX_ADDRESS_COUNT]>() as c_int;
        request.ifc_ifcu.ifcu_req = (&raw mut (*list).addresses).cast();
        let result = match libc::ioctl(descriptor, libc::SIOCGIFCONF as _, &raw mut request) {
            0 => Ok(request.ifc_len as usize / size_of::<libc::ifreq>()),
            _ => Err(io::Error::last_os_error()),
        };
        let Ok(count @ 1..) = result else {
            drop(Box::from_raw(list));
            return result.map(|_| std::ptr::null_mut());
        };
        for index in 0..count {
            let address = &raw mut (*list).addresses[index];
            let netmask = &raw mut (*list).netmasks[index];
            let node = &raw mut (*list).nodes[index];
            let mut flags = *address;
            *netmask = *address;
            // An interface that has disappeared meanwhile keeps no flag, so it counts as down.
            if libc::ioctl(descriptor, libc::SIOCGIFNETMASK as _, netmask) == 0
                && libc::ioctl(descriptor, libc::SIOCGIFFLAGS as _, &raw mut flags) == 0
            {
                (*node).ifa_flags = flags.ifr_ifru.ifru_flags.cast_unsigned().into();
            }
            (*node).ifa_name = (&raw mut (*address).ifr_name).cast();
            (*node).ifa_addr = &raw mut (*address).ifr_ifru.ifru_addr;
            (*node).ifa_netmask = &raw mut (*netmask).ifr_ifru.ifru_netmask;
            if index + 1 < count {
                (*node).ifa_next = &raw mut (*list).nodes[index + 1];
            }
        }
        Ok(list.cast())
    }
}

/// `output` must be valid for a write.
#[cfg_attr(feature = "no-netlink", unsafe(no_mangle))]
unsafe extern "C" fn getifaddrs(output: *mut *mut libc::ifaddrs) -> c_int {
    // SAFETY: the caller guarantees it.
    list_interfaces().map_or(-1, |head| unsafe {
        output.write(head);
        0
    })
}

/// `head` must be a result of [`getifaddrs`] that is not used afterwards.
#[cfg_attr(feature = "no-netlink", unsafe(no_mangle))]
unsafe extern "C" fn freeifaddrs(head: *mut libc::ifaddrs) {
    if !head.is_null() {
        // SAFETY: the head has the address of the box that `list_interfaces` leaked.
        drop(unsafe { Box::from_raw(head.cast::<InterfaceList>()) });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::ffi::CStr;
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn lists_the_same_ipv4_addresses_as_netlink() {
        let interfaces = if_addrs::get_if_addrs().unwrap().into_iter();
        let expected = BTreeSet::from_iter(interfaces.filter_map(|interface| {
            let if_addrs::IfAddr::V4(address) = &interface.addr else {
                return None;
            };
            Some((
                interface.name.clone(),
                address.ip,
                address.netmask,
                interface.is_oper_up(),
            ))
        }));
        let (mut head, mut actual) = (std::ptr::null_mut(), BTreeSet::new());
        // SAFETY: the list is read before it is freed, and all its addresses are IPv4.
        unsafe {
            let read_ip = |address: *mut libc::sockaddr| {
                let address = address.cast::<libc::sockaddr_in>().read();
                Ipv4Addr::from(address.sin_addr.s_addr.to_ne_bytes())
            };
            assert_eq!(getifaddrs(&raw mut head), 0);
            for node in std::iter::successors(head.as_ref(), |node| node.ifa_next.as_ref()) {
                let name = CStr::from_ptr(node.ifa_name).to_str().unwrap().to_owned();
                let is_running = node.ifa_flags & libc::IFF_RUNNING as u32 != 0;
                actual.insert((
                    name,
                    read_ip(node.ifa_addr),
                    read_ip(node.ifa_netmask),
                    is_running,
                ));
            }
            freeifaddrs(head);
        }
        assert!(!expected.is_empty());
        assert_eq!(actual, expected);
    }
}
